package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// objectDamage returns what remains of an object that is damaged at offset, or nil to delete it.
type objectDamage func(data []byte, offset int) []byte

func flipObjectBit(data []byte, offset int) []byte {
	data[offset] ^= 1
	return data
}

func truncateObject(data []byte, offset int) []byte { return data[:offset] }

func deleteObject([]byte, int) []byte { return nil }

// damageObject damages key at a fraction of its size, and returns its previous content.
func (sim *simulatedCluster) damageObject(key string, damage objectDamage, fraction float64) (original []byte) {
	ctx, content := context.Background(), sim.store.content
	sim.logger.Info("damaging an object", "key", key)
	sim.damagedKeys = append(sim.damagedKeys, key)
	original, err := content.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		sim.fail("read the object to damage: %w", err)
		return nil
	}
	// The calls fail only with their context.
	if damaged := damage(slices.Clone(original), int(fraction*float64(len(original)))); damaged != nil {
		_ = content.Put(ctx, key, damaged)
	} else {
		_ = content.Delete(ctx, []string{key})
	}
	return original
}

// restoreObject is the operator's copy from a backup. Its erase deadline starts now, as for a late PUT.
func (sim *simulatedCluster) restoreObject(key string, original []byte) {
	stored, _ := sim.store.content.Get(context.Background(), key, 0, objstore.WholeObject) // It may be missing.
	if !bytes.Equal(stored, original) {
		sim.logger.Info("restoring an object", "key", key)
		sim.store.latePuts[key] = max(sim.store.latePuts[key], sim.scheduler.Elapsed())
		_ = sim.store.content.Put(context.Background(), key, original) // It fails only with its context.
	}
}

// damageBucket damages a random object, and later restores it. Nothing may be lost in the end.
func (sim *simulatedCluster) damageBucket(*machine) {
	var keys []string
	_ = objstore.ListAll(context.Background(), sim.store.content,
		format.ObjectPrefix, func(o objstore.ObjectInfo) error {
			if !slices.Contains(sim.damagedKeys, o.Key) && o.Size > 0 {
				keys = append(keys, o.Key)
			}
			return nil
		})
	if len(keys) == 0 {
		return
	}
	key := drawElement(sim.random, keys...)
	damage := drawElement(sim.random, flipObjectBit, truncateObject, deleteObject)
	original := sim.damageObject(key, damage, sim.random.Float64())
	sim.sleep(sim.random.drawDuration(time.Second, 30*time.Second))
	sim.restoreObject(key, original)
	// An erasure that has already released the damaged object also deletes the restored one.
	sim.main.Go(func() {
		for ; ; sim.sleep(time.Second) {
			if sim.isQuarantined(key) {
				sim.countEvent("restored object in quarantine")
				sim.restoreObject(key, original)
			}
		}
	})
	sim.waitUntil("the end of the quarantine", func() error {
		if sim.isQuarantined(key) {
			return fmt.Errorf("%s is quarantined", key)
		}
		return nil
	})
}

func (sim *simulatedCluster) isQuarantined(key string) bool {
	// Exports check the error.
	manifests, _ := bucket.LoadManifests(context.Background(), sim.store.content, keyspace.AllHashes)
	for _, manifest := range manifests {
		for _, object := range format.GetQuarantinedObjects(manifest.Runs...) {
			if object.Key == key {
				return true
			}
		}
	}
	return false
}

// checkDamageReport requires that err names an object that the simulation has damaged.
func (sim *simulatedCluster) checkDamageReport(sessionID string, err error) {
	sim.countEvent("reported damage")
	if !slices.ContainsFunc(sim.damagedKeys, func(key string) bool { return strings.Contains(err.Error(), key) }) {
		sim.fail("session %q is reported as damaged, but its objects are intact: %w", sessionID, err)
	}
}

// recordPartialExport adds each session to the history, unless a reported skip explains its absence.
func (sim *simulatedCluster) recordPartialExport(
	call history.Call, commits []history.ExportedCommit, isSkipped map[string]bool,
) {
	commitsBySession := map[string][]history.ExportedCommit{}
	for _, commit := range commits {
		commitsBySession[commit.SessionID] = append(commitsBySession[commit.SessionID], commit)
	}
	for _, exported := range sim.sessions {
		mayBeAbsent := isSkipped[exported.id] || isSkipped[""]
		if found := commitsBySession[exported.id]; len(found) > 0 || !mayBeAbsent {
			operation := history.NewExport(call, "", found)
			operation.SessionID = exported.id
			sim.operations = append(sim.operations, operation)
		}
	}
}

// waitForIntactExport waits until an export skips nothing.
func (sim *simulatedCluster) waitForIntactExport() {
	sim.waitUntil("an export without damage", func() error {
		options, discard := bucket.ExportOptions{}, func(string, format.Commit) error { return nil }
		err := bucket.Export(context.Background(), sim.main, sim.store.content, options, discard)
		if errors.Is(err, bucket.ErrDamageSkipped) {
			sim.sleep(time.Second) // An export is too slow for each poll.
			return err
		}
		return nil
	})
}
