package wire

// AddItem appends the request of item.
func (i *BatchIntent) AddItem(item *Item) {
	i.Cells, i.Terms, i.Sequences = append(i.Cells, item.Cell), append(i.Terms, item.Term), append(i.Sequences, item.Sequence)
}

// FindItem returns the index in the batch of the request of item, or -1.
func (i *BatchIntent) FindItem(item *Item) int {
	for index := range min(len(i.Cells), len(i.Terms), len(i.Sequences)) {
		if i.Cells[index] == item.Cell && i.Terms[index] == item.Term && i.Sequences[index] == item.Sequence {
			return index
		}
	}
	return -1
}

// HasValidResult reports whether Result has an element for each request of Intent.
func (a *IntentAnswer) HasValidResult() bool {
	itemCount := len(a.Intent.GetCells())
	return a.Result != nil && len(a.Intent.GetTerms()) == itemCount && len(a.Intent.GetSequences()) == itemCount && a.Result.HasShape(itemCount, 1)
}
