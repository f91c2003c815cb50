package simstage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
)

// indexClient sends a batch's writes and collects the reply later, so that the
// round trip overlaps the modelled time.
type indexClient struct {
	endpoint   Endpoint
	connection net.Conn // nil after an error
	reader     *bufio.Reader
	buffer     []byte
}

func (client *indexClient) connect(ctx context.Context) (err error) {
	if client.connection == nil {
		client.connection, err = client.endpoint.dial(ctx, protocolWrites)
		client.reader = bufio.NewReader(client.connection)
	}
	return err
}

func (client *indexClient) disconnect() {
	if client.connection != nil {
		_ = client.connection.Close()
		client.connection = nil
	}
}

func (client *indexClient) beginWrites() { client.buffer = beginFrame(client.buffer) }

func (client *indexClient) addWrite(kind RecordKind, key string, effect []byte) {
	client.buffer = appendRecord(client.buffer, kind, key, effect)
}

func (client *indexClient) sendWrites() error {
	return client.checkError(writeFrame(client.connection, client.buffer))
}

// receiveDuplicates returns the first write's effect for each key that the
// service already had. The effects are valid until the next beginWrites.
func (client *indexClient) receiveDuplicates() (firstEffects map[string][]byte, err error) {
	if client.buffer, err = readFrame(client.reader, client.buffer); err != nil {
		return nil, client.checkError(err)
	}
	for reply := client.buffer; len(reply) > 0; {
		record := cutRecord(reply)
		if record == nil {
			return nil, client.checkError(errors.New("malformed reply"))
		}
		if firstEffects == nil {
			firstEffects = make(map[string][]byte)
		}
		firstEffects[string(record.key())] = record.effect()
		reply = reply[len(record):]
	}
	return firstEffects, nil
}

func (client *indexClient) checkError(err error) error {
	if err == nil {
		return nil
	}
	client.disconnect()
	return fmt.Errorf("index service at %s: %w", client.endpoint.Address, err)
}
