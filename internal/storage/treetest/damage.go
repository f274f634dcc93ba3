package treetest

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/objstore"
)

// Damage is a way to damage an object.
type Damage string

// The first two affect only the last bytes of an object.
const (
	FlippedBit Damage = "flipped bit"
	Truncation Damage = "truncation"
	Deletion   Damage = "deletion"
)

// Damages lists every Damage.
var Damages = []Damage{FlippedBit, Truncation, Deletion}

// ApplyDamage damages the object key in store, and returns its previous content.
func ApplyDamage(ctx context.Context, store objstore.Store, key string, damage Damage) ([]byte, error) {
	original, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return nil, err
	}
	offset := len(original) - 10
	switch damage {
	case FlippedBit:
		damaged := slices.Clone(original)
		damaged[offset] ^= 1
		err = store.Put(ctx, key, damaged)
	case Truncation:
		err = store.Put(ctx, key, original[:offset])
	case Deletion:
		err = store.Delete(ctx, []string{key})
	}
	return original, err
}

// DamageObject damages the object key, evicts it from the cache, and returns its previous content.
func (c *Cluster) DamageObject(key string, damage Damage) []byte {
	c.Helper()
	original, err := ApplyDamage(context.Background(), c.Store.Store, key, damage)
	c.Check(err)
	c.Cache.Evict([]string{key})
	return original
}

// FindObjectOf returns the key of an object with the first live message of a session.
func (c *Cluster) FindObjectOf(id string) string {
	return c.FindBytes([][]byte{c.Sessions[id].Messages[0].Data})
}
