package io.gridshed.settlement.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
    /** The leaves and root of the Certificate Transparency reference tests. */
    @Test
    void matchesTheReferenceTree() {
        List<HashCode> leaves = Stream.of(
                        "",
                        "00",
                        "10",
                        "2021",
                        "3031",
                        "40414243",
                        "5051525354555657",
                        "606162636465666768696a6b6c6d6e6f")
                .map(hex -> MerkleTree.hashLeaf(HexFormat.of().parseHex(hex)))
                .toList();

        assertThat(MerkleTree.computeRoot(leaves))
                .hasToString("5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328");
    }

    @Test
    void pathLeadsToTheRootOnlyFromItsOwnLeaf() {
        HashCode otherLeaf = MerkleTree.hashLeaf(new byte[0]);
        for (int size = 1; size <= 20; size++) {
            List<HashCode> leaves = IntStream.range(0, size)
                    .mapToObj(index -> MerkleTree.hashLeaf(new byte[] {(byte) index}))
                    .toList();
            HashCode root = MerkleTree.computeRoot(leaves);
            for (int index = 0; index < size; index++) {
                List<MerkleTree.PathStep> path = MerkleTree.computePath(leaves, index);

                assertThat(MerkleTree.followPath(leaves.get(index), path)).isEqualTo(root);
                assertThat(MerkleTree.followPath(otherLeaf, path)).isNotEqualTo(root);
            }
        }
    }
}
