package devcluster

import "testing"

func TestURLOfOwnFakeStoreIsNotExternal(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	for range 2 {
		cluster := &Cluster{options: options}
		err := cluster.prepareLayout()
		cluster.ports.ReleaseAll()
		if err != nil || cluster.layout.ExternalStoreURL != "" {
			t.Fatalf("the external store is %q; expected none (error %v)", cluster.layout.ExternalStoreURL, err)
		}
		options.StoreURL = formatFakeStoreURL("http://" + cluster.layout.FakeStoreAddress)
	}
}
