// Package contract checks that a store has the behavior that qcommit requires.
package contract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/objstore"
)

const (
	// listedKeyCount exceeds one page of a listing, and one request of a delete.
	listedKeyCount = 1010
	parallelism    = 16
	// escapedName has the characters whose encoding differs between paths, queries and XML.
	escapedName = "a b+c%2F&é"
)

// Requirement is a behavior on which durability or erasure depends. Check needs a store without other objects.
type Requirement struct {
	Name  string
	Check func(context.Context, objstore.Store) error
}

// Requirements apply to every implementation of objstore.Store.
var Requirements = []Requirement{
	{"read_after_write", checkPutAndGet}, {"error_codes", checkErrorCodes}, {"list_and_delete", checkListAndDelete},
}

func generateBytes(size int64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(data) // It cannot fail.
	return data
}

// checkPutAndGet overwrites one key, so a stale read or listing shows the previous size.
func checkPutAndGet(ctx context.Context, store objstore.Store) error {
	const key = "data/" + escapedName
	for _, size := range []int64{0, 1, 4096, 256 << 10, 3<<20 + 17, 5} {
		expected := generateBytes(size)
		buffer := slices.Clone(expected)
		if err := store.Put(ctx, key, buffer); err != nil {
			return err
		}
		clear(buffer)
		for _, bounds := range [][2]int64{
			{0, -1}, {0, size}, {size / 3, size / 2}, {size / 2, -1}, {size, 0}, {size - min(size, 1), min(size, 1)},
		} {
			offset, length := bounds[0], bounds[1]
			actual, err := store.Get(ctx, key, offset, length)
			if err != nil {
				return fmt.Errorf("after a PUT of %d bytes: %w", size, err)
			}
			if length == objstore.WholeObject {
				length = size - offset
			}
			if !bytes.Equal(actual, expected[offset:offset+length]) {
				return fmt.Errorf("after a PUT of %d bytes, a GET of %d bytes at offset %d has other content",
					size, length, offset)
			}
		}
		objects, hasMore, err := store.List(ctx, "data/", "")
		if err != nil {
			return err
		}
		if hasMore || len(objects) != 1 || objects[0].Key != key || objects[0].Size != size {
			return fmt.Errorf("after a PUT of %d bytes, the listing is %v, expected only that object", size, objects)
		}
	}
	return nil
}

func expectError(description string, actual, expected error) error {
	if errors.Is(actual, expected) {
		return nil
	}
	return fmt.Errorf("%s has the error %q, expected %q", description, fmt.Sprint(actual), expected.Error())
}

// checkErrorCodes also writes a key that was missing, which a store with a negative cache still reports as missing.
func checkErrorCodes(ctx context.Context, store objstore.Store) error {
	const key = "ten"
	_, err := store.Get(ctx, key, 0, 1)
	if err = expectError("the GET of a missing key (S3 needs s3:ListBucket)", err, objstore.ErrNotFound); err != nil {
		return err
	}
	if err := store.Put(ctx, key, generateBytes(10)); err != nil {
		return err
	}
	for _, bounds := range [][2]int64{{0, 11}, {5, 6}, {10, 1}, {10, -1}, {20, 1}, {-1, 1}, {0, -2}, {1, 1<<63 - 1}} {
		_, err := store.Get(ctx, key, bounds[0], bounds[1])
		description := fmt.Sprintf("the GET of %d bytes at offset %d of 10 bytes", bounds[1], bounds[0])
		if err = expectError(description, err, objstore.ErrInvalidRange); err != nil {
			return err
		}
	}
	return nil
}

func checkListAndDelete(ctx context.Context, store objstore.Store) error {
	var keys []string
	for index := range listedKeyCount {
		keys = append(keys, fmt.Sprintf("list/%d/%04d", index/500, index))
	}
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelism)
	for _, key := range append([]string{"lisa", "listing"}, keys...) {
		uploads.Go(func() error { return store.Put(uploadContext, key, []byte(key)) })
	}
	if err := uploads.Wait(); err != nil {
		return err
	}
	if err := expectKeys(ctx, store, "list/", keys); err != nil {
		return fmt.Errorf("after the PUTs: %w", err)
	}
	objects, hasMore, err := store.List(ctx, "list/2", keys[1007])
	if err != nil {
		return err
	}
	if hasMore || len(objects) != 2 || objects[0].Key != keys[1008] {
		return fmt.Errorf("the listing after %q has %d keys, expected the last 2", keys[1007], len(objects))
	}
	if err := errors.Join(store.Delete(ctx, nil), store.Delete(ctx, append(keys[1:], "missing"))); err != nil {
		return err
	}
	if err := expectKeys(ctx, store, "lis", []string{"lisa", keys[0], "listing"}); err != nil {
		return fmt.Errorf("after the delete: %w", err)
	}
	_, err = store.Get(ctx, keys[1], 0, objstore.WholeObject)
	return expectError("the GET of a deleted key", err, objstore.ErrNotFound)
}

func listKeys(ctx context.Context, store objstore.Store, prefix string) (keys []string, _ error) {
	err := objstore.ListAll(ctx, store, prefix, func(object objstore.ObjectInfo) error {
		keys = append(keys, object.Key)
		return nil
	})
	return keys, err
}

func expectKeys(ctx context.Context, store objstore.Store, prefix string, expected []string) error {
	actual, err := listKeys(ctx, store, prefix)
	if err == nil && !slices.Equal(actual, expected) {
		return fmt.Errorf("the listing has %d keys, expected the %d stored ones in order", len(actual), len(expected))
	}
	return err
}

// CheckCopy checks objstore.CopyObject between two stores from objstore.Open.
func CheckCopy(ctx context.Context, source, target objstore.Store) error {
	const key = "copy/" + escapedName
	for _, size := range []int64{1, 3<<20 + 17} {
		expected := generateBytes(size)
		if err := source.Put(ctx, key, expected); err != nil {
			return err
		}
		if err := objstore.CopyObject(ctx, source, target, key, size); err != nil {
			return err
		}
		if err := source.Delete(ctx, []string{key}); err != nil {
			return err
		}
		err := objstore.CopyObject(ctx, source, target, key, size)
		if err = expectError("the copy of a missing key", err, objstore.ErrNotFound); err != nil {
			return err
		}
		actual, err := target.Get(ctx, key, 0, objstore.WholeObject)
		if err != nil {
			return err
		}
		if !bytes.Equal(actual, expected) {
			return fmt.Errorf("the copy of %d bytes has other content", size)
		}
	}
	return nil
}
