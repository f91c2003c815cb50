package stage

import (
	"bytes"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A failure inside a group commits the effects of the earlier members. Its retry must not repeat
// them, so the result has the input of the member that failed, and the retry skips those before it.

// recordMemberInput precedes the final failure of item at member, whose input is still the item's output.
func recordMemberInput(encoded *wire.BatchResult, item, member int) {
	hasEffect := slices.ContainsFunc(getEffects(encoded, item)[:member], func(effect []byte) bool { return len(effect) > 0 })
	if input := encoded.Outputs[item]; hasEffect && len(input) <= pb.MaxPayloadBytes {
		encoded.MemberInputs = append(encoded.MemberInputs, &wire.MemberInput{Item: uint32(item), Member: uint32(member), Input: bytes.Clone(input)})
	}
}

// passSkippingItems takes the items in e.skipping past member with their input unchanged, and returns the rest of items.
func (e *executor) passSkippingItems(encoded *wire.BatchResult, member int, items []int) []int {
	if len(e.skipping) == 0 {
		return items
	}
	for _, item := range e.skipping {
		encoded.EnteredStages[item]++
		if member == 0 {
			encoded.Outputs[item], _ = wire.DecodeOutput(encoded.Outputs[item]) // a member's input is never an object
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item int) bool { return slices.Contains(e.skipping, item) })
}
