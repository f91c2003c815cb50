package predictor

// isNewClassAlone reports whether the batch of the last collectParts has one class, which has had too few items to find a cost far from
// the curve, or no batch that matched its prediction, while another class has shown that the curve is right.
func (t *classTable) isNewClassAlone() bool {
	if len(t.parts) != 1 {
		return false
	}
	if class := &t.classes[t.parts[0].index]; class.hasMatched && class.itemCount > classShiftObservations {
		return false
	}
	for index := range t.classes {
		if class := &t.classes[index]; class.hasMatched && class.itemCount >= minMedianItems {
			return true
		}
	}
	return false
}
