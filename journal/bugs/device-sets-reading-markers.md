# A device could set the store's marker bits

## How it showed

An independent test of storage uploaded a reading whose applied index was 2^51 + 4095. It was acknowledged, and changed a result as a long row. By the code, bit 50 let a device replace its first value without a flag.

## Cause

The store keeps its markers (estimate, long row, split row) in bits 48 to 51 of a reading's applied index, and the gateway stored a device's index unchecked.

## Fix

Every upload passes `UploadBatcher`, whose `MarkerFilter` gives such a reading sequence number 0 and keeps its values. Only a device that is enrolled with a connector may send the plain marker of an estimate.
Refusing the chunk was the alternative. The device would then delete good energy values, or repeat the chunk for ever.

## Cost

One more pass over each uploaded chunk, not timed. Readings that were stored with a marker stay as they are, since nothing tells them from imported ones.

## Test

`ReadingMarkerTest`.
