package predictor

// isNewClassAlone reports whether the batch of the last collectParts has one class, which has had too few items to
// find a cost far from the curve, while another class has shown that the curve is right.
func (t *classTable) isNewClassAlone() bool {
	if len(t.parts) != 1 || t.classes[t.parts[0].index].itemCount > classShiftObservations {
		return false
	}
	for index := range t.classes {
		if t.classes[index].itemCount >= minMedianItems {
			return true
		}
	}
	return false
}
