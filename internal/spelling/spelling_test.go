package spelling

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

const link, unlisted, urn = "https://id.gs1.org/00/195212340000000010", "https://brand.example/00/195212340000000010", "urn:epc:id:sscc:9521234.1000000001"

func TestAliasCountsOnlyForItsOwnShipmentAndShard(t *testing.T) {
	shardID := entry.Hash{1}
	alias := NewAlias(shardID, unlisted)
	if !IsAlias(shardID, &alias) || IsAlias(entry.Hash{2}, &alias) {
		t.Error("expected an alias that counts only in its own shard")
	}
	if canonical := epcis.NormalizeKey(alias.Key); !slices.Equal(canonical, alias.Key) {
		t.Errorf("the alias key %q is not canonical, so no node admits it", alias.Key)
	}
	for _, payload := range []string{"https://brand.example/00/195212340000000027", link, urn, "parcel", ""} {
		if forged := entry.NewEvent(AliasType, alias.Key, []byte(payload)); IsAlias(shardID, &forged) {
			t.Errorf("the payload %q counts as an alias of %s", payload, link)
		}
	}
}

func TestOnlyAShardFromLevel1HasOtherKeys(t *testing.T) {
	if keys := ListConditionKeys(entry.Hash{}, unlisted, false); !slices.Equal(keys, []string{link}) {
		t.Errorf("ListConditionKeys = %q, expected only %s", keys, link)
	}
	if keys := ListConditionKeys(entry.Hash{}, link, true); keys[0] != link || !slices.Contains(keys, urn) || !slices.Contains(keys, GetAliasKey(entry.Hash{}, link)) {
		t.Errorf("ListConditionKeys = %q, expected the link first, its URNs and its alias key", keys)
	}
}
