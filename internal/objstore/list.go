package objstore

import "context"

// ListAll calls visit for each object with prefix, in key order, and stops at the first error.
func ListAll(ctx context.Context, store Store, prefix string, visit func(ObjectInfo) error) error {
	startAfter := ""
	for {
		objects, hasMore, err := store.List(ctx, prefix, startAfter)
		if err != nil {
			return err
		}
		for _, object := range objects {
			if err := visit(object); err != nil {
				return err
			}
			startAfter = object.Key
		}
		if !hasMore {
			return nil
		}
	}
}
