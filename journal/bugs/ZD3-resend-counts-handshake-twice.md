# ZD3: a Python resend counted its TLS handshake twice

The history tester found [WD1](WD1-tls-resend-fails-before-deadline.md) independently, and also got `resend_expired` after 4 s with a retention of 14 s. WD1's fix and test cover both symptoms.
