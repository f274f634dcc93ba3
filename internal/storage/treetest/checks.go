package treetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

func areMessagesEqual(first, second []Message) bool {
	return slices.EqualFunc(first, second, func(a, b Message) bool {
		return a.Version == b.Version && bytes.Equal(a.Data, b.Data)
	})
}

// ReadMessages returns the messages [low, high) of a session in pages of about pageSize bytes.
func ReadMessages(current *tree.Tree, id string, low, high uint64, pageSize int) (messages []Message, err error) {
	for low < high {
		commits, err := current.ReadCommits(context.Background(), id, low, high, pageSize)
		if err != nil {
			return nil, err
		}
		if len(commits) == 0 {
			return nil, fmt.Errorf("ReadCommits returned no commit for message %d", low)
		}
		for _, commit := range commits {
			decoded, err := commit.DecodeMessages()
			if err != nil || commit.FirstIndex > low || commit.GetNextIndex() <= low {
				return nil, fmt.Errorf("commit [%d, %d) does not hold message %d: %w",
					commit.FirstIndex, commit.GetNextIndex(), low, err)
			}
			for ; low < min(high, commit.GetNextIndex()); low++ {
				messages = append(messages, Message{decoded[low-commit.FirstIndex], commit.Version})
			}
		}
	}
	return messages, nil
}

// CheckRange compares the messages [low, high) of a flushed session with the model.
func (c *Cluster) CheckRange(id string, low, high uint64) {
	c.Helper()
	current, _ := c.FindPartition(id).AcquireTree(context.Background())
	defer current.Release()
	messages, err := ReadMessages(current, id, low, high, 4<<20)
	c.Check(err)
	session := c.Sessions[id]
	if !areMessagesEqual(messages, session.Messages[low-session.Head.FirstIndex:high-session.Head.FirstIndex]) {
		c.Fatalf("session %q: the messages [%d, %d) differ from the model", id, low, high)
	}
}

func (c *Cluster) listLiveIDs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Sessions)), func(id string) bool {
		return c.Sessions[id].Head.IsDeleted
	})
}

// CheckTrees compares the heads, the messages and the listing with the model, which must be flushed.
func (c *Cluster) CheckTrees() {
	c.Helper()
	for id, session := range c.Sessions {
		current, _ := c.FindPartition(id).AcquireTree(context.Background())
		head, isFound, err := current.GetHead(id)
		current.Release()
		c.Check(err)
		if head != session.Head && (isFound || !session.Head.IsDeleted) {
			c.Fatalf("session %q has head %+v, expected %+v", id, head, session.Head)
		}
		c.CheckRange(id, head.FirstIndex, head.NextIndex)
	}
	var listedIDs []string
	for _, p := range c.Partitions {
		current, _ := p.AcquireTree(context.Background())
		c.Check(current.ScanHeads("", "", func(id string, head format.Head) bool {
			if !head.IsDeleted {
				listedIDs = append(listedIDs, id)
			}
			return true
		}))
		current.Release()
	}
	slices.Sort(listedIDs)
	if !slices.Equal(listedIDs, c.listLiveIDs()) {
		c.Fatalf("ScanHeads lists %q, expected %q", listedIDs, c.listLiveIDs())
	}
}

// Export returns the exported sessions, with the head fields that an export shows. It fails the test
// if the commits of a session are not consecutive, or hold removed messages.
func (c *Cluster) Export(prefix string) map[string]*Session {
	c.Helper()
	sessions, lastID := map[string]*Session{}, ""
	c.Check(bucket.Export(context.Background(), c.Runtime, c.Store,
		bucket.ExportOptions{Prefix: prefix}, func(id string, commit format.Commit) error {
			if sessions[id] == nil {
				sessions[id] = &Session{Head: format.Head{FirstIndex: commit.FirstIndex, NextIndex: commit.FirstIndex}}
				lastID = id
			}
			session := sessions[id]
			messages, err := payload.Decode(commit.Payload)
			if id != lastID || commit.FirstIndex != session.Head.NextIndex || commit.Version <= session.Head.Version ||
				len(messages) != int(commit.MessageCount) {
				return fmt.Errorf("session %q: version %d with %d messages at index %d does not continue %+v",
					id, commit.Version, len(messages), commit.FirstIndex, session.Head)
			}
			for _, data := range messages {
				session.Messages = append(session.Messages, Message{data, commit.Version})
			}
			session.Head.Version, session.Head.NextIndex = commit.Version, commit.GetNextIndex()
			return err
		}))
	return sessions
}

// CheckBucket verifies the bucket and compares its export with the model, which must be flushed.
func (c *Cluster) CheckBucket() {
	c.Helper()
	exported := c.Export("")
	if ids := slices.Sorted(maps.Keys(exported)); !slices.Equal(ids, c.listLiveIDs()) {
		c.Fatalf("the export has sessions %q, expected %q", ids, c.listLiveIDs())
	}
	for id, session := range exported {
		expected := c.Sessions[id]
		if session.Head.Version != expected.Head.Version || session.Head.NextIndex != expected.Head.NextIndex ||
			!areMessagesEqual(session.Messages, expected.Messages) {
			c.Fatalf("session %q is exported as %+v, expected %+v and equal messages", id, session.Head, expected.Head)
		}
	}
	report, err := bucket.Verify(context.Background(), c.Runtime, c.Store, nil)
	c.Check(err)
	if len(report.Problems) > 0 || report.SessionCount != int64(len(exported)) {
		c.Fatalf("Verify reports %+v, expected %d sessions and no problem", report, len(exported))
	}
}

// ListObjects returns the objects with prefix.
func (c *Cluster) ListObjects(prefix string) (objects []objstore.ObjectInfo) {
	c.Check(objstore.ListAll(context.Background(), c.Store.Store, prefix, func(object objstore.ObjectInfo) error {
		objects = append(objects, object)
		return nil
	}))
	return objects
}

// FindBytes returns the key of an object that contains one of patterns, or "". An encrypted pattern
// counts if the bucket also holds its key.
func (c *Cluster) FindBytes(patterns [][]byte) string {
	objects := c.ListObjects("")
	var contents, keyHolders [][]byte
	for _, object := range objects {
		data, _ := c.Store.Store.Get(context.Background(), object.Key, 0, objstore.WholeObject) // It may be collected.
		contents = append(contents, data)
		if _, isData, _ := format.ParseObjectKey(object.Key); !isData {
			keyHolders = append(keyHolders, data)
		}
	}
	patterns = slices.Concat(patterns, c.listDecryptableForms(patterns, keyHolders))
	for index, data := range contents {
		for _, content := range FindFrames(contents[index]) {
			data = slices.Concat(data, content)
		}
		if slices.ContainsFunc(patterns, func(pattern []byte) bool { return bytes.Contains(data, pattern) }) {
			return objects[index].Key
		}
	}
	return ""
}
