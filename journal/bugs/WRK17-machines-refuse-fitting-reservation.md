# WRK17: on machines, `config apply` refused a reservation that fits

- **Found by** the workers tester.
- **Symptom:** A reservation of four slots beside two busy ones of twelve "needs 457% of the fleet's capacity".
- **Cause:** The check divided by the stage's present share of the slots.
- **Fix:** It divides the shared slots by the reserved work of the chain that it checks.
- **Test:** `TestReservationIsCheckedAgainstAllSlotsThatHostItsStage`.
- **Cost:** None.
