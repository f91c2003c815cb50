# ZD1: `fail_late` keeps an unreadable input (open)

The history tester found [WD4](WD4-checkpoint-keeps-unreadable-input.md) independently: a request waited for its deadline of 20 s, because its checkpoint named an unreadable object.
That tester's script, `storage/fail_late_keeps_unreadable_input.py`, is the expected failure for both.
