package config

import (
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// MaxAddedCellCount bounds the work of finding a key's owner, which takes one step for each added cell.
const MaxAddedCellCount = 64

func (v *validator) requireAddress(path, address string, seen map[string]bool) {
	host, port, _ := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	v.require(host != "" && err == nil && number != 0, path, "%q is not HOST:PORT", address)
	v.require(!seen[strings.ToLower(address)], path, "%q is used twice", address)
	seen[strings.ToLower(address)] = true
}

func (v *validator) validateAddedCells(cells []*pb.AddedCell) {
	v.require(len(cells) <= MaxAddedCellCount, "added_cells", "has %d entries, limit is %d", len(cells), MaxAddedCellCount)
	for index, cell := range cells {
		path, addresses := fmt.Sprintf("added_cells[%d]", index), map[string]bool{}
		v.requireKnownFields(path, cell)
		v.require(cell.GetActive() || index == len(cells)-1, path, "must be active before another cell is added")
		v.require(len(cell.GetAddresses()) > 0, path+".addresses", "needs at least one entry")
		for _, address := range cell.GetAddresses() {
			v.requireAddress(path+".addresses", address, addresses)
		}
	}
}

// validateAddedCellsChange keeps every fence, on which the later owners of its slots rely.
func (v *validator) validateAddedCellsChange(current, next []*pb.AddedCell) {
	v.require(len(next) >= len(current), "added_cells", "cannot be removed")
	for index, cell := range current[:min(len(current), len(next))] {
		path := fmt.Sprintf("added_cells[%d]", index)
		v.require(slices.Equal(cell.GetAddresses(), next[index].GetAddresses()), path+".addresses", "cannot change from %q", cell.GetAddresses())
		v.require(cell.GetPartition() == next[index].GetPartition(), path+".partition", "cannot change from %d", cell.GetPartition())
		v.require(!cell.GetActive() || next[index].GetActive(), path+".active", "cannot be unset")
	}
}

func listCellChanges(before, after *pb.Chain) (changes []string) {
	for index, cell := range after.GetAddedCells() {
		addresses := strings.Join(cell.Addresses, ", ")
		if index >= len(before.GetAddedCells()) {
			changes = append(changes, "+ cell at "+addresses)
		}
		if cell.Active && index >= before.CountActiveAddedCells() {
			changes = append(changes, "~ cell at "+addresses+": takes its share of the keys")
		}
	}
	return changes
}
