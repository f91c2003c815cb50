package ledger

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A part of a split request is unfinished from its accept until its parent's next checkpoint or completion.
// Its records apply like those of any request, except that its effects have the ID of its parent.

// partLinks is nil in a request that is no part and has none.
type partLinks struct {
	// parentID and index are set in a part, and partIDs in its parent.
	parentID *pb.RequestID
	index    uint32
	partIDs  []*pb.RequestID
}

func cloneID(id *pb.RequestID) *pb.RequestID {
	return &pb.RequestID{Cell: id.GetCell(), Term: id.GetTerm(), Sequence: id.GetSequence()}
}

// linkPart takes a new part. Its parent is unfinished, since a leader logs no part after that has left the split, and precedes it in a state file.
func (s *state) linkPart(part *request, accept *wire.Accept) {
	part.links = &partLinks{parentID: cloneID(accept.Part.ParentId), index: accept.Part.Index}
	if parent := s.unfinished.find(accept.Part.ParentId).get(); parent != nil {
		if parent.links == nil {
			parent.links = &partLinks{}
		}
		parent.links.partIDs = append(parent.links.partIDs, cloneID(accept.Id))
	}
}

func (r *request) isPart() bool { return r.links != nil && r.links.parentID != nil }

// removeParts removes the parts of r, if it has any.
func (s *state) removeParts(r *request) {
	if r.links == nil || r.isPart() {
		return
	}
	for _, id := range r.links.partIDs {
		ref := s.unfinished.find(id)
		if part := ref.get(); part != nil {
			s.unfinishedBytes -= len(part.accept) + len(part.checkpoint)
			r.effectBytes += part.effectBytes
			s.unfinished.remove(ref)
		}
	}
	r.links = nil
}

// inspectFailedParts describes the parts that a retry from point would run again. firstStep is that of the first stage that the retry runs.
func inspectFailedParts(point *wire.Checkpoint) (firstStep uint32, hasIntent, repeatsEffect bool) {
	list := point.DecodePartList()
	if !list.IsOpenAt(point.Step) {
		return point.Step, false, false
	}
	firstStep = list.JoinStep
	for _, part := range list.Parts {
		if !part.HasSucceeded {
			firstStep = min(firstStep, point.Step+part.ResumePoint.GetStep())
		}
		hasIntent, repeatsEffect = hasIntent || part.HasIntent, repeatsEffect || part.Error != nil && part.ResumePoint == nil
	}
	return firstStep, hasIntent, repeatsEffect
}
