package rules

import "github.com/ridgeway-exchange/chainlog/epcis"

// FindLastPosition returns the position of the latest event that rows have for any spelling of key, or 0.
func (rows StoredRows) FindLastPosition(key string) (lastPosition uint64, _ error) {
	key = epcis.NormalizeIdentifier(key)
	for _, row := range rows.Rows {
		if epcis.NormalizeIdentifier(row.Key) != key {
			continue
		}
		decoded, err := decodeStoredRow(rows.Shard, row)
		if err != nil {
			return 0, err
		}
		lastPosition = max(lastPosition, decoded.LastPosition)
	}
	return lastPosition, nil
}
