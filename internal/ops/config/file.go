package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Defaults for keys that a cluster file omits.
const (
	DefaultMaxBatch    = 64
	DefaultTimeout     = 30 * time.Second
	DefaultMaxAttempts = 3
	DefaultRetention   = 24 * time.Hour
	defaultSlots       = 1
)

// File is a cluster file. docs/configuration.md describes its keys, and docs/planning.md the policy.
type File struct {
	Policy   string   `yaml:"policy"`
	Stages   []Stage  `yaml:"stages"`
	Streams  []Stream `yaml:"streams"`
	Cells    []Cell   `yaml:"cells"`
	Spares   []Member `yaml:"spares"`
	Gateways Gateways `yaml:"gateways"`

	ObjectStore *ObjectStore `yaml:"object_store"`

	// Directory holds the file; stage commands run in it.
	Directory string `yaml:"-"`
}

// Stage is one step of the chain.
type Stage struct {
	Name           string        `yaml:"name,required"`
	Effect         string        `yaml:"effect,required"`
	MaxBatch       uint32        `yaml:"max_batch,positive"`
	Timeout        time.Duration `yaml:"timeout,positive"`
	MaxAttempts    uint32        `yaml:"max_attempts,positive"`
	Canary         *Canary       `yaml:"canary"`
	Split          *Split        `yaml:"split"`
	Join           *Join         `yaml:"join"`
	BatchBy        []string      `yaml:"batch_by"`
	IgnoresPayload bool          `yaml:"ignores_payload"`

	// The remaining keys tell `vireo up` how to run the stage.
	Group    string   `yaml:"group"`
	Replicas int      `yaml:"replicas,positive"`
	Slots    int      `yaml:"slots,positive"`
	Command  []string `yaml:"command"`
	Service
}

// Stream is one team's traffic class.
type Stream struct {
	Name         string            `yaml:"name,required"`
	Deadline     time.Duration     `yaml:"deadline,required"`
	MinDeadline  time.Duration     `yaml:"min_deadline,positive"`
	ReservedRate float64           `yaml:"reserved_rate"`
	MaxRate      float64           `yaml:"max_rate,limit"`
	Retention    time.Duration     `yaml:"retention,positive"`
	Paused       bool              `yaml:"paused"`
	OutcomeFeed  bool              `yaml:"outcome_feed"`
	Route        []string          `yaml:"route"`
	FailLate     bool              `yaml:"fail_late"`
	KeepFailed   time.Duration     `yaml:"keep_failed"`
	Options      map[string]string `yaml:"options"`
	Class        string            `yaml:"class"`
	Autoscale    string            `yaml:"autoscale"`
	MaxBacklog   uint64            `yaml:"max_backlog,limit"`
}

// Gateways describes how clients reach the cluster.
type Gateways struct {
	// Hosts are the DNS names and IP addresses in the gateways' certificate.
	Hosts []string `yaml:"hosts"`
}

// Load reads and validates the cluster file at path.
func Load(path string) (*File, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	file.Directory, err = filepath.Abs(filepath.Dir(path))
	return file, err
}

// Parse validates the content of a cluster file and fills in its defaults.
func Parse(content []byte) (*File, error) {
	file := new(File)
	lines, err := decodeStrict(content, file)
	if err == nil {
		file.fillDefaults()
		err = file.validate()
	}
	if invalid, isField := errors.AsType[*fieldError](err); isField {
		return nil, fmt.Errorf("line %d: %w", lines.findLine(invalid.path), err)
	}
	if err != nil {
		return nil, err
	}
	return file, nil
}

// fillDefaults may treat zero as absent: an explicit zero was refused.
func (file *File) fillDefaults() {
	for index := range file.Stages {
		stage := &file.Stages[index]
		stage.MaxBatch = cmp.Or(stage.MaxBatch, DefaultMaxBatch)
		stage.Timeout = cmp.Or(stage.Timeout, DefaultTimeout)
		stage.MaxAttempts = cmp.Or(stage.MaxAttempts, DefaultMaxAttempts)
		stage.Slots = cmp.Or(stage.Slots, file.findGroupValue(stage.Group, getSlots), defaultSlots)
		stage.Replicas = cmp.Or(stage.Replicas, file.findGroupValue(stage.Group, getReplicas), stage.Slots)
		if !stage.IsBatchProtocol() && index == 0 {
			stage.Send = cmp.Or(stage.Send, SendAuto)
		} else if !stage.IsBatchProtocol() {
			stage.Send = cmp.Or(stage.Send, SendInput)
		}
	}
	for index := range file.Streams {
		stream := &file.Streams[index]
		stream.MinDeadline = cmp.Or(stream.MinDeadline, stream.getDefaultMinDeadline())
		stream.Retention = cmp.Or(stream.Retention, DefaultRetention)
	}
}

// Chain returns the replicated part of the file, without version or tokens.
func (file *File) Chain() *pb.Chain {
	chain := &pb.Chain{Policy: file.Policy, ObjectStore: file.ObjectStore.convert()}
	for _, stage := range file.Stages {
		chain.Stages = append(chain.Stages, &pb.Stage{
			Name:           stage.Name,
			Effect:         ParseEffect(stage.Effect),
			MaxBatch:       stage.MaxBatch,
			TimeoutUs:      stage.Timeout.Microseconds(),
			MaxAttempts:    stage.MaxAttempts,
			Canary:         stage.Canary.convert(),
			Split:          stage.Split.convert(),
			Join:           stage.Join.convert(),
			BatchBy:        stage.BatchBy,
			IgnoresPayload: stage.IgnoresPayload,
		})
	}
	for _, stream := range file.Streams {
		chain.Streams = append(chain.Streams, &pb.Stream{
			Name:          stream.Name,
			DeadlineUs:    stream.Deadline.Microseconds(),
			MinDeadlineUs: stream.MinDeadline.Microseconds(),
			ReservedRate:  stream.ReservedRate,
			MaxRate:       stream.MaxRate,
			RetentionUs:   stream.Retention.Microseconds(),
			Paused:        stream.Paused,
			OutcomeFeed:   stream.OutcomeFeed,
			Route:         stream.Route,
			FailLate:      stream.FailLate,
			KeepFailedUs:  stream.KeepFailed.Microseconds(),
			Options:       pb.NewOptions(stream.Options),
			Class:         ParseClass(stream.Class),
			Autoscale:     ParseAutoscale(stream.Autoscale),
			MaxBacklog:    stream.MaxBacklog,
		})
	}
	return chain
}

func (file *File) validate() error {
	v := validator{err: ValidateChain(file.Chain())}
	for index, stage := range file.Stages {
		path := fmt.Sprintf("stages[%d]", index)
		v.validateHandler(path, stage)
		v.validateSplitKeys(path, stage)
		v.validateCanaryKeys(path+".canary", stage.Canary)
		v.require(!stage.IgnoresPayload || stage.Send != SendPayload, path+".send", "is payload, but the stage has ignores_payload")
		v.require(index > 0 || stage.Send != SendInput, path+".send", "is input, but the first stage has none; use payload")
		v.validateWorkers(path, file, stage)
	}
	for index, stream := range file.Streams {
		path := fmt.Sprintf("streams[%d].route", index)
		v.require(stream.Route == nil || len(stream.Route) > 0, path, "is empty; omit it to use every stage")
		for _, stage := range file.Stages {
			v.require(len(stream.Route) == 0 || stage.Name != stream.Route[0] || stage.Send != SendInput, path,
				"starts at stage %q, which is sent the previous stage's output; give that stage send: payload", stage.Name)
		}
	}
	v.validateLogNodes(file.Cells, file.Spares)
	for index, host := range file.Gateways.Hosts {
		v.require(net.ParseIP(host) != nil || hostPattern.MatchString(host), fmt.Sprintf("gateways.hosts[%d]", index),
			"%q is not a DNS name or an IP address", host)
	}
	return v.err
}

func (v *validator) validateHandler(path string, stage Stage) {
	if stage.HandlerURL == "" {
		keys, _ := listKeys(reflect.TypeFor[Service]())
		for index, key := range keys {
			v.require(reflect.ValueOf(stage.Service).Field(index).IsZero(), path+"."+key, "applies only to a stage with a handler_url")
		}
		return
	}
	v.validateService(path+".", &stage.Service)
	v.require(stage.IsBatchProtocol() || ParseEffect(stage.Effect) != pb.EffectMode_EFFECT_MODE_TRANSACTIONAL, path+".effect",
		"is transactional, but the protocol %s cannot return an effect", stage.Protocol)
	expanded := ExpandPort(stage.HandlerURL, 1)
	parsed, err := url.Parse(expanded)
	v.require(err == nil && (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Host != "", path+".handler_url",
		"%q is not an http or https URL", stage.HandlerURL)
	hasPortVariable := expanded != stage.HandlerURL
	v.require(!hasPortVariable || len(stage.Command) > 0, path+".handler_url", "uses $PORT, which needs a command")
	v.require(hasPortVariable || len(stage.Command) == 0 || stage.Replicas == 1, path+".handler_url",
		"must use $PORT, because each of the %d replicas runs its own copy of command", stage.Replicas)
}

// ExpandPort replaces $PORT and ${PORT} in a stage's handler_url or command.
func ExpandPort(text string, port int) string {
	return portPattern.ReplaceAllLiteralString(text, strconv.Itoa(port))
}

var (
	portPattern = regexp.MustCompile(`\$PORT\b|\$\{PORT\}`)
	hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
	// A member's name is also the name of its data directory.
	memberNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
)

func (v *validator) validateLogNodes(cells []Cell, spares []Member) {
	names, addresses := map[string]bool{}, map[string]bool{}
	validateMembers := func(path string, members []Member) {
		for index, member := range members {
			path := fmt.Sprintf("%s[%d]", path, index)
			v.requireName(path+".name", member.Name, names)
			v.require(memberNamePattern.MatchString(member.Name), path+".name", "%q may hold only letters, digits, '.', '_' and '-'", member.Name)
			v.requireAddress(path+".address", member.Address, addresses)
			err := CheckZone(member.Zone)
			v.require(err == nil, path+".zone", "%v", err)
		}
	}
	for cellIndex, cell := range cells {
		path := fmt.Sprintf("cells[%d].members", cellIndex)
		v.require(len(cell.Members) == 3 || len(cell.Members) == 5, path, "has %d entries, expected 3 or 5", len(cell.Members))
		v.require(cell.GetPartition() >= 0 && cell.GetPartition() <= cellIndex, fmt.Sprintf("cells[%d].partition", cellIndex),
			"is %d, expected 0 to %d: partitions are numbered in the order of their first cells", cell.GetPartition(), cellIndex)
		validateMembers(path, cell.Members)
	}
	validateMembers("spares", spares)
}
