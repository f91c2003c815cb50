package wire

// AreZonesDifferent is false if either zone is unknown.
func AreZonesDifferent(a, b string) bool { return a != b && a != "" && b != "" }
