package httpstage

import "example.com/vireo/stage"

// The messages of the batch protocol for split requests.
type (
	partInfo struct {
		Index int    `json:"index"`
		Count int    `json:"count"`
		Name  string `json:"name"`
	}
	partResult struct {
		Name   string     `json:"name"`
		Type   string     `json:"type"`
		Output []byte     `json:"output"`
		Error  *partError `json:"error"`
	}
	partError struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	}
	partList     = decodedList[responsePart]
	responsePart struct {
		Name      string `json:"name"`
		Payload   []byte `json:"payload"`
		Type      string `json:"type"`
		SizeBytes int64  `json:"size_bytes"`
	}
)

// setParts returns about the size that it adds to the message.
func (encoded *requestItem) setParts(item *stage.Item) (sizeBytes int) {
	if part := item.Part; part != nil {
		encoded.Part = &partInfo{Index: part.Index, Count: part.Count, Name: part.Name}
	}
	for _, part := range item.Parts {
		result := partResult{Name: part.Name, Type: repairText(part.Type), Output: replaceNil(part.Output)}
		if part.Err != nil {
			result.Error = &partError{Code: part.Err.Code, Message: repairText(part.Err.Message)}
		}
		encoded.Parts = append(encoded.Parts, result)
		sizeBytes += itemOverheadBytes + len(part.Output)
	}
	return sizeBytes
}

func convertParts(list partList) (parts []stage.Part) {
	for _, part := range list {
		parts = append(parts, stage.Part(part))
	}
	return parts
}
