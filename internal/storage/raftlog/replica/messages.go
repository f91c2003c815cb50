package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// IsBulk reports whether envelope belongs to the ordered stream of entries and their
// acknowledgements, behind which heartbeats and votes must not queue.
func IsBulk(envelope *logpb.Envelope) bool {
	messageType := raftpb.MessageType(envelope.Raft.GetType())
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgAppResp
}

func convertEntryToRaft(entry *logpb.Entry) *raftpb.Entry {
	converted := &raftpb.Entry{Index: &entry.Index, Term: &entry.Term, Data: entry.Data}
	if entry.IsMembership {
		converted.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return converted
}

func convertEntryFromRaft(entry *raftpb.Entry) *logpb.Entry {
	return &logpb.Entry{
		Index: entry.GetIndex(), Term: entry.GetTerm(), Data: entry.Data,
		IsMembership: entry.GetType() == raftpb.EntryConfChangeV2,
	}
}

func convertMessageToRaft(message *logpb.RaftMessage) *raftpb.Message {
	converted := &raftpb.Message{
		Type: raftpb.MessageType(message.Type).Enum(), To: &message.To, From: &message.From,
		Term: &message.Term, LogTerm: &message.LogTerm, Index: &message.Index, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint, Context: message.Context,
		Entries: make([]*raftpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		converted.Entries[i] = convertEntryToRaft(entry)
	}
	return converted
}

func convertMessageFromRaft(message *raftpb.Message) *logpb.RaftMessage {
	converted := &logpb.RaftMessage{
		Type: int32(message.GetType()), To: message.GetTo(), From: message.GetFrom(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: make([]*logpb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		converted.Entries[i] = convertEntryFromRaft(entry)
	}
	return converted
}
