package answerjson

import (
	"encoding/base64"
	"encoding/json"
	"strconv"

	pb "example.com/vireo/api/vireov1"
)

// The functions here encode the Document of a finished request without building it, which takes a fraction of the time.
// They omit the closing brace. lateField is the text of the field "late" with its leading comma, or "" if the caller appends that last.

// AppendOutcome appends the document of reply.
func AppendOutcome(buffer []byte, stream, key string, reply *pb.Reply, stageNames []string, lateField string) []byte {
	buffer = AppendBeforeResult(buffer, stream, key, reply, lateField)
	if result := reply.Outcome.GetResult(); result == nil && reply.Outcome.GetError() != nil {
		buffer = append(buffer, "null"...)
	} else {
		buffer = append(base64.StdEncoding.AppendEncode(append(buffer, '"'), result), '"')
	}
	return AppendAfterResult(buffer, reply, stageNames)
}

// AppendBeforeResult appends what precedes the value of "result".
func AppendBeforeResult(buffer []byte, stream, key string, reply *pb.Reply, lateField string) []byte {
	buffer = appendString(append(buffer, `{"stream":`...), stream)
	buffer = appendString(append(buffer, `,"key":`...), key)
	if reply.RequestId != nil {
		buffer = append(reply.RequestId.AppendFormat(append(buffer, `,"request_id":"`...)), '"')
	}
	if reply.Outcome.GetError() == nil {
		buffer = append(buffer, `,"status":"succeeded"`...)
	} else {
		buffer = append(buffer, `,"status":"failed"`...)
	}
	if reply.Generation != 0 {
		buffer = appendCount(buffer, `,"generation":`, reply.Generation)
	}
	if reply.LatestGeneration != 0 {
		buffer = appendCount(buffer, `,"latest_generation":`, reply.LatestGeneration)
	}
	buffer = strconv.AppendBool(append(buffer, `,"completed_late":`...), reply.Outcome.GetCompletedLate())
	return append(append(buffer, lateField...), `,"result":`...)
}

// AppendAfterResult appends what follows the value of "result".
func AppendAfterResult(buffer []byte, reply *pb.Reply, stageNames []string) []byte {
	buffer = append(appendStages(append(buffer, `,"stages":[`...), reply.Outcome, stageNames), ']')
	if counts := reply.Outcome.GetPartCounts(); counts != nil {
		buffer = appendValue(append(buffer, `,"parts":`...), PartCounts{Total: counts.Total, Failed: counts.Failed})
	}
	if backlogUs := reply.Outcome.GetBacklogUs(); backlogUs != 0 {
		buffer = appendMilliseconds(buffer, `,"backlog_ms":`, backlogUs)
	}
	if reply.DeadlineUs != 0 {
		buffer = appendMilliseconds(buffer, `,"deadline_ms":`, reply.DeadlineUs)
	}
	if reply.Overdue {
		buffer = append(buffer, `,"overdue":true`...)
	}
	buffer = strconv.AppendBool(append(buffer, `,"duplicate":`...), reply.Duplicate)
	if cause := reply.Outcome.GetError(); cause != nil {
		return appendValue(append(buffer, `,"error":`...), convertError(cause))
	}
	return append(buffer, `,"error":null`...)
}

func appendStages(buffer []byte, outcome *pb.Outcome, stageNames []string) []byte {
	for position, index := range pb.ListEnteredStages(outcome.GetStages(), outcome.GetStageOrder()) {
		if position > 0 {
			buffer = append(buffer, ',')
		}
		timing := outcome.Stages[index]
		buffer = appendString(append(buffer, `{"name":`...), getStageName(stageNames, index))
		buffer = appendMilliseconds(buffer, `,"budget_ms":`, int64(timing.BudgetUs))
		buffer = appendMilliseconds(buffer, `,"queue_ms":`, int64(timing.QueueUs))
		buffer = appendMilliseconds(buffer, `,"run_ms":`, int64(timing.RunUs))
		buffer = appendCount(buffer, `,"batch_size":`, timing.BatchSize)
		buffer = append(appendCount(buffer, `,"attempts":`, timing.Attempts), '}')
	}
	return buffer
}

func appendCount(buffer []byte, prefix string, count uint32) []byte {
	return strconv.AppendUint(append(buffer, prefix...), uint64(count), 10)
}

func appendMilliseconds(buffer []byte, prefix string, microseconds int64) []byte {
	buffer = append(buffer, prefix...)
	if microseconds < 0 {
		buffer, microseconds = append(buffer, '-'), -microseconds
	}
	buffer = strconv.AppendInt(buffer, microseconds/1000, 10)
	fraction := microseconds % 1000
	if fraction != 0 {
		buffer = append(buffer, '.')
	}
	for ; fraction != 0; fraction = fraction % 100 * 10 {
		buffer = append(buffer, '0'+byte(fraction/100))
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	for _, character := range []byte(text) {
		if character < ' ' || character > '~' || character == '"' || character == '\\' || character == '<' || character == '>' || character == '&' {
			return appendValue(buffer, text)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

func appendValue(buffer []byte, value any) []byte {
	encoded, _ := json.Marshal(value) // the values hold only strings and integers
	return append(buffer, encoded...)
}
