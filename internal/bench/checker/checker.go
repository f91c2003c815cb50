// Package checker verifies a recorded history against Vireo's safety promises.
//
// It shares no logic with the system: it sees only what clients and outside
// services saw, and it rebuilds each expected result from the documented format
// of the simulated stages. A rule reports a violation only if the history
// proves one, so a slow or overloaded run never fails the check by its timing.
package checker

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
)

// maxConcurrentPartitions bounds the checker's memory to 1/32 of a decoded run.
const maxConcurrentPartitions = 8

// Result is the verdict on a run, with the amount of evidence behind it.
type Result struct {
	Violations []Violation
	Evidence   Evidence
}

// Evidence counts the records that were checked.
type Evidence struct {
	Requests   int `json:"requests"`
	Unknowns   int `json:"unknown_answers"`
	Reads      int `json:"reads"`
	Duplicates int `json:"duplicates"`
	Effects    int `json:"effects"`
	// UncheckedStages have effects of which the history holds no complete record.
	UncheckedStages []string `json:"unchecked_stages"`
}

// run is the context that all rules share. It is immutable.
type run struct {
	header *history.Header
	// complete[s] reports whether the history holds every effect of stage s.
	complete []bool
	// stageLists has one element unless the run changed the stages.
	stageLists []*history.StageList
	losses     []Loss
}

// Check verifies the files of one run. It passes the verdict on each request
// to visit, one call at a time and in no particular order.
func Check(files []*history.Reader, losses []Loss, visit func(Request)) (*Result, error) {
	run, err := newRun(files)
	if err != nil {
		return nil, err
	}
	run.losses = losses
	var (
		mutex    sync.Mutex
		total    findings
		usedIDs  = requestIDSet{}
		checkers errgroup.Group
	)
	checkers.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentPartitions))
	for partition := range history.PartitionCount {
		checkers.Go(func() error {
			documents, err := readDocuments(files, partition)
			if err != nil {
				return err
			}
			found, requests := run.checkDocuments(documents)
			mutex.Lock()
			defer mutex.Unlock()
			for _, request := range requests {
				if request.ID != nil && !usedIDs.add(request.ID) {
					found.add(ruleRequestIDReused, request.DocumentId, "request ID %s also names another key", request.ID.Format())
				}
				visit(request)
			}
			total.merge(found)
			return nil
		})
	}
	if err := checkers.Wait(); err != nil {
		return nil, err
	}
	total.evidence.UncheckedStages = run.listUncheckedStages()
	return &Result{Violations: total.listViolations(), Evidence: total.evidence}, nil
}

func newRun(files []*history.Reader) (*run, error) {
	var header *history.Header
	shardNames := map[uint32]string{}
	for _, file := range files {
		if file.Header.ShardCount == 0 {
			continue
		}
		header = cmp.Or(header, file.Header)
		if file.Header.RunId != header.RunId || file.Header.ShardCount != header.ShardCount {
			return nil, fmt.Errorf("%s is from run %q with %d shards, but an earlier file is from run %q with %d",
				file.Name, file.Header.RunId, file.Header.ShardCount, header.RunId, header.ShardCount)
		}
		if other, exists := shardNames[file.Header.Shard]; exists {
			return nil, fmt.Errorf("%s and %s both hold shard %d", other, file.Name, file.Header.Shard)
		}
		shardNames[file.Header.Shard] = file.Name
	}
	if header == nil {
		return nil, errors.New("no file holds the requests of a run")
	}
	if len(header.Stages) == 0 || len(header.Stages) > pb.MaxStageCount || header.PayloadBytes > pb.MaxPayloadBytes {
		return nil, fmt.Errorf("invalid header: %d stages, payload_bytes %d", len(header.Stages), header.PayloadBytes)
	}
	if sizes := header.OutputBytes; len(sizes) > 0 && (len(sizes) != len(header.Stages) || slices.Max(sizes) > pb.MaxPayloadBytes) {
		return nil, fmt.Errorf("invalid header: %d stages, output_bytes %v", len(header.Stages), sizes)
	}
	if slices.ContainsFunc(header.Routes, func(route uint32) bool { return route == 0 || route>>len(header.Stages) != 0 }) {
		return nil, fmt.Errorf("invalid header: %d stages, routes %b", len(header.Stages), header.Routes)
	}
	stageLists, err := readStageLists(files, header)
	if err != nil {
		return nil, err
	}
	r := &run{header: header, stageLists: stageLists}
	for _, stage := range header.Stages {
		r.complete = append(r.complete, isSourceComplete(files, getSource(stage.Effect)))
	}
	return r, nil
}

// isSourceComplete reports whether one file without a shard, or else every
// shard's file, holds all effects from source.
func isSourceComplete(files []*history.Reader, source history.Source) bool {
	isInEveryShard := true
	for _, file := range files {
		isComplete := slices.Contains(file.Trailer.CompleteSources, source)
		if file.Header.ShardCount > 0 {
			isInEveryShard = isInEveryShard && isComplete
		} else if isComplete {
			return true
		}
	}
	return isInEveryShard
}

// getRoute returns a set with bit i for each stage i that stream uses.
func (r *run) getRoute(stream uint32) uint32 {
	if int(stream) < len(r.header.Routes) {
		return r.header.Routes[stream]
	}
	return 1<<len(r.header.Stages) - 1
}

func (r *run) listUncheckedStages() []string {
	names := []string{}
	for index, stage := range r.header.Stages {
		if stage.Effect != pb.EffectMode_EFFECT_MODE_NONE && !r.complete[index] {
			names = append(names, stage.Name)
		}
	}
	return names
}

// document is everything that a run recorded about one document. Its replies
// are in the order of receipt.
type document struct {
	id          uint64
	submissions []*history.Submission
	replies     []*history.Reply
	effects     []*history.Effect
}

func readDocuments(files []*history.Reader, partition int) ([]document, error) {
	var block history.Block
	for _, file := range files {
		if err := file.ReadPartition(partition, &block); err != nil {
			return nil, err
		}
	}
	documents := make([]document, 0, len(block.Submissions))
	indexes := make(map[uint64]int, len(block.Submissions))
	getDocument := func(id uint64) *document {
		index, exists := indexes[id]
		if !exists {
			index, indexes[id] = len(documents), len(documents)
			documents = append(documents, document{id: id})
		}
		return &documents[index]
	}
	for _, submission := range block.Submissions {
		d := getDocument(submission.DocumentId)
		d.submissions = append(d.submissions, submission)
	}
	for _, reply := range block.Replies {
		d := getDocument(reply.DocumentId)
		d.replies = append(d.replies, reply)
	}
	for _, effect := range block.Effects {
		d := getDocument(effect.DocumentId)
		d.effects = append(d.effects, effect)
	}
	return documents, nil
}

func (r *run) checkDocuments(documents []document) (*findings, []Request) {
	found := &findings{}
	hashes := newHashChain(r.header)
	requests := make([]Request, 0, len(documents))
	for _, d := range documents {
		found.evidence.Effects += len(d.effects)
		if len(d.submissions) != 1 {
			found.add(ruleNotSubmittedOnce, d.id, "%d submissions, %d replies and %d effects", len(d.submissions), len(d.replies), len(d.effects))
			continue
		}
		check := requestCheck{run: r, document: d, submission: d.submissions[0], found: found, hashes: hashes}
		check.checkAnswers()
		check.checkRoute(check.selectStageList())
		requests = append(requests, check.getVerdict())
	}
	found.evidence.Requests = len(requests)
	return found, requests
}

// requestIDSet is a sparse bitmap, since a term's sequence numbers are dense.
type requestIDSet map[requestIDWord]uint64

type requestIDWord struct {
	cell        uint32
	term, index uint64
}

// add reports whether id was absent.
func (s requestIDSet) add(id *pb.RequestID) bool {
	word, bit := requestIDWord{id.Cell, id.Term, id.Sequence / 64}, uint64(1)<<(id.Sequence%64)
	bits := s[word]
	s[word] = bits | bit
	return bits&bit == 0
}
