package main

import (
	"encoding/binary"
	"encoding/json"
	"time"
)

type frameKind uint8

const (
	kindItems    frameKind = iota // items for a stage's queue, or for a cell
	kindBatch                     // dispatcher to worker
	kindResult                    // worker to its own dispatcher, with or without items
	kindRegister                  // names the connection on which a worker reaches a dispatcher
	kindProbe                     // measures the round trip between two dispatchers
	kindProbeReply
	kindHeartbeat // a heartbeat or its reply, as JSON
)

const (
	headerBytes = 24
	itemBytes   = 9
)

// processStart is the origin of this process's timestamps.
var processStart = time.Now()

func readClock() time.Duration { return time.Since(processStart) }

type item struct {
	// origin is the creation time on the cell's clock, plus all time in queues and handlers.
	origin time.Duration
	cell   uint8
}

// socketOptions apply to both ends of the connection that carries a frame.
type socketOptions struct {
	DelaysAck bool
	// Congestion is an index in congestionAlgorithms. 0 leaves the algorithm unchanged.
	Congestion uint8
}

var congestionAlgorithms = []string{"", "bbr", "cubic", "reno"}

type frame struct {
	kind  frameKind
	stage uint8
	// dispatcher and slot name a worker's connection. A direct batch's items are returned on it.
	dispatcher, slot  uint8
	isDirect          bool
	options           socketOptions
	replyBytesPerItem uint16
	// sentAt is on the dispatcher's clock. A result adds the handler's time to it.
	sentAt time.Duration
	items  []item
	body   []byte // of a heartbeat; padding otherwise
}

var padding = make([]byte, 16<<20)

// padItems sets the frame's size to about bytesPerItem for each item.
func (message frame) padItems(bytesPerItem int) frame {
	message.body = padding[:min(len(padding), len(message.items)*max(0, bytesPerItem-itemBytes))]
	return message
}

func newJSONFrame(value any) frame {
	body, err := json.Marshal(value)
	exitOnError(err)
	return frame{kind: kindHeartbeat, body: body}
}

func encodeBool(value bool) byte {
	if value {
		return 1
	}
	return 0
}

// appendFrame encodes message, with its total length in the first four bytes.
func appendFrame(buffer []byte, message frame) []byte {
	order := binary.LittleEndian
	buffer = order.AppendUint32(buffer, uint32(headerBytes+len(message.items)*itemBytes+len(message.body)))
	buffer = append(buffer, byte(message.kind), message.stage, message.dispatcher, message.slot,
		encodeBool(message.isDirect), encodeBool(message.options.DelaysAck)|message.options.Congestion<<1)
	buffer = order.AppendUint16(buffer, message.replyBytesPerItem)
	buffer = order.AppendUint64(buffer, uint64(message.sentAt))
	buffer = order.AppendUint32(buffer, uint32(len(message.items)))
	for _, entry := range message.items {
		buffer = append(order.AppendUint64(buffer, uint64(entry.origin)), entry.cell)
	}
	return append(buffer, message.body...)
}

// decodeFrame returns a frame whose body aliases encoded.
func decodeFrame(encoded []byte) frame {
	order := binary.LittleEndian
	message := frame{
		kind: frameKind(encoded[4]), stage: encoded[5], dispatcher: encoded[6], slot: encoded[7],
		isDirect: encoded[8] == 1, options: socketOptions{DelaysAck: encoded[9]&1 == 1, Congestion: encoded[9] >> 1},
		replyBytesPerItem: order.Uint16(encoded[10:]),
		sentAt:            time.Duration(order.Uint64(encoded[12:])), items: make([]item, order.Uint32(encoded[20:])),
	}
	encoded = encoded[headerBytes:]
	for index := range message.items {
		message.items[index] = item{origin: time.Duration(order.Uint64(encoded)), cell: encoded[8]}
		encoded = encoded[itemBytes:]
	}
	message.body = encoded
	return message
}
