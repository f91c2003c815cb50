package wire

// A stage reads only these fields of an Accept: id, request, origin, part and stream_options. A dispatcher also reads splits.

// CountUnreadBytes returns how many bytes at the end of the encoding of a no stage reads. Fields are encoded in the order
// of their numbers, so that is all after request, unless a has one of the rare later fields that are read.
func (a *Accept) CountUnreadBytes(encodedBytes int) int {
	if a.Origin != nil || a.Part != nil || len(a.StreamOptions) > 0 || len(a.Splits) > 0 {
		return 0
	}
	return encodedBytes - (&Accept{Id: a.Id, Request: a.Request}).SizeVT()
}

// RemovePayload returns a copy of an encoded Accept without its payload, or the reference to that.
func RemovePayload(encoded []byte) []byte {
	accept, err := new(AcceptDecoder).Decode(encoded)
	if err != nil {
		return encoded // the worker reports it
	}
	accept.Request.Payload, accept.Request.PayloadObject = nil, nil
	return EncodeAccept(accept)
}
