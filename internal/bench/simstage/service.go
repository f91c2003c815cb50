package simstage

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/internal/sys/rawio"
)

// A connection to the index service begins with a byte that selects its protocol,
// the token and a line feed. The service accepts by echoing that byte.
const (
	// Each frame of records is answered by a frame that holds the first write of
	// each duplicate. A frame is a little-endian uint32 length and that many bytes.
	protocolWrites = 'W'
	// One controlRequest and its replies, as JSON.
	protocolControl = 'C'
)

const (
	frameHeaderBytes = 4
	maxFrameBytes    = 64 << 20
	handshakeTimeout = 10 * time.Second
)

var errWrongToken = errors.New("the token is wrong")

// Endpoint says how to reach the index service.
type Endpoint struct {
	Address string
	Token   secret.Token
}

// ServeIndex runs the index service until ctx is cancelled or its record file
// fails. It stands for a system outside the cluster, and sees no user's data,
// so it has no TLS.
func ServeIndex(ctx context.Context, listener net.Listener, token secret.Token, recordPath string, logger *slog.Logger) error {
	defer listener.Close()
	store, err := openIndex(recordPath)
	if err != nil {
		return err
	}
	serveContext, stop := context.WithCancelCause(ctx)
	context.AfterFunc(serveContext, func() { _ = listener.Close() })
	s := &service{token: token, index: store, board: newConditionsBoard(), stop: stop}
	var connections sync.WaitGroup
	for {
		connection, err := listener.Accept()
		if err != nil {
			stop(err)
			break
		}
		connections.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(serveContext, func() { _ = connection.Close() })()
			logger.Debug("connection ended", "error", s.serveConnection(connection))
		})
	}
	connections.Wait()
	if ctx.Err() != nil {
		return store.file.Close()
	}
	return errors.Join(context.Cause(serveContext), store.file.Close())
}

type service struct {
	token secret.Token
	index *index
	board *conditionsBoard
	stop  context.CancelCauseFunc
}

func (s *service) serveConnection(connection net.Conn) error {
	reader := bufio.NewReader(connection)
	switch protocol, err := s.authenticate(connection, reader); {
	case err != nil:
		return err
	case protocol == protocolWrites:
		return s.serveWrites(bufio.NewReaderSize(reader, 16<<10), connection)
	case protocol == protocolControl:
		return s.board.serveControl(reader, connection)
	default:
		return fmt.Errorf("unknown protocol %q", protocol)
	}
}

func (s *service) authenticate(connection net.Conn, reader *bufio.Reader) (protocol byte, err error) {
	_ = connection.SetDeadline(time.Now().Add(handshakeTimeout))
	line, _, err := reader.ReadLine()
	if err != nil {
		return 0, err
	}
	if len(line) == 0 || !s.token.Matches(string(line[1:])) {
		return 0, errWrongToken
	}
	_, err = connection.Write(line[:1])
	return line[0], errors.Join(err, connection.SetDeadline(time.Time{}))
}

func (s *service) serveWrites(reader io.Reader, writer io.Writer) (err error) {
	var writes, reply []byte
	for {
		if writes, err = readFrame(reader, writes); err != nil {
			return err
		}
		if err := validateWrites(writes); err != nil {
			return err
		}
		if reply, err = s.index.applyWrites(writes, beginFrame(reply)); err != nil {
			s.stop(err)
			return err
		}
		if err := writeFrame(writer, reply); err != nil {
			return err
		}
	}
}

// beginFrame empties buffer and reserves the header that writeFrame fills.
func beginFrame(buffer []byte) []byte {
	return append(buffer[:0], make([]byte, frameHeaderBytes)...)
}

func writeFrame(writer io.Writer, frame []byte) error {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	_, err := writer.Write(frame)
	return err
}

// readFrame returns the next frame's content, reusing buffer.
func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	buffer = beginFrame(buffer)
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return nil, err
	}
	sizeBytes := int(binary.LittleEndian.Uint32(buffer))
	if sizeBytes > maxFrameBytes {
		return nil, fmt.Errorf("frame has %d bytes, limit is %d", sizeBytes, maxFrameBytes)
	}
	buffer = slices.Grow(buffer[:0], sizeBytes)[:sizeBytes]
	_, err := io.ReadFull(reader, buffer)
	return buffer, err
}

// dial opens a connection for protocol.
func (endpoint Endpoint) dial(ctx context.Context, protocol byte) (net.Conn, error) {
	connection, err := rawio.Dial(ctx, "tcp", endpoint.Address)
	if err != nil {
		return nil, fmt.Errorf("connect to the index service: %w", err)
	}
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	if _, err = fmt.Fprintf(connection, "%c%s\n", protocol, endpoint.Token); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	if errors.Is(err, io.EOF) {
		err = errWrongToken
	}
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("index service at %s: %w", endpoint.Address, err)
	}
	return connection, nil
}
