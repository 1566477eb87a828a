package io.gridshed.settlement.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Bytes;
import io.gridshed.settlement.verification.BaselineMethod;
import io.gridshed.settlement.verification.CurtailedSpan;
import io.gridshed.settlement.verification.IntervalRange;
import io.gridshed.settlement.verification.IntervalShare;
import io.gridshed.settlement.verification.IntervalShed;
import io.gridshed.settlement.verification.MissedRelease;
import io.gridshed.settlement.verification.OtherHome;
import io.gridshed.settlement.verification.Participant;
import io.gridshed.settlement.verification.RampShed;
import io.gridshed.settlement.verification.ResultFlag;
import io.gridshed.settlement.verification.ResultRow;
import io.gridshed.settlement.verification.UnitSpan;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCodecTest {
    private static final ResultRow ROW = new ResultRow(
            new Participant(
                    "=Zähler, 1",
                    7,
                    "h1",
                    "",
                    "thermostat",
                    2,
                    true,
                    "curtail@2026-08-14T21:00:00Z#9",
                    List.of(new IntervalRange(0, 1), new IntervalRange(5, 9)),
                    "runtime",
                    17,
                    List.of(new IntervalShare(-2, 3, 40_000, 300_000, 7)),
                    List.of(new CurtailedSpan(-30, 40, CurtailedSpan.Source.FINISHED)),
                    new UnitSpan(5, 9),
                    "cooling",
                    List.of(new OtherHome("Straße 1: a%", "", true, new IntervalRange(3, 5), -7)),
                    /* ineligible= */ null),
            BaselineMethod.PJM_4_OF_5,
            -12,
            400,
            30,
            0,
            1,
            List.of(2, 3, 4, 7),
            "add -5/3",
            ImmutableSet.of(ResultFlag.FALLBACK, ResultFlag.MISSING_READINGS),
            44,
            "ab",
            new RampShed(3, -4),
            new MissedRelease(
                    List.of(new IntervalShed(9, 6), new IntervalShed(10, -1)), List.of(new IntervalRange(11, 13))));

    @Test
    void decodesWhatItEncodes() {
        byte[] encoded = RowCodec.encodeFields(RowCodec.formatFields(ROW));

        assertThat(RowCodec.decodeRows(Bytes.concat(encoded, encoded), Manifest.FORMAT_VERSION))
                .containsExactly(ROW, ROW);
    }

    @Test
    void reproducesTheBytesOfFormatVersion1() {
        byte[] encoded = RowCodec.encodeFields(RowCodec.formatFields(ROW).subList(0, 20));

        ResultRow decoded = RowCodec.decodeRows(encoded, 1).getFirst();

        assertThat(RowCodec.encodeFields(RowCodec.formatFields(decoded))).isEqualTo(encoded);
    }

    /** Published hashes depend on this text, so a change needs a new format version. */
    @Test
    void keepsTheCanonicalText() {
        assertThat(String.join("|", RowCodec.formatFields(ROW)))
                .isEqualTo("=Zähler, 1|7|h1||thermostat|2|treated|curtail@2026-08-14T21:00:00Z#9|0..1 5..9|pjm_4_of_5"
                        + "|-12|400|30|0|1|2 3 4 7|add -5/3|missing_readings fallback|44|ab|runtime|17|3|-4|-2..3:40000/300000:7|-30..40:finished|5..9|cooling"
                        + "|treated:3..5:-7:Stra%C3%9Fe+1%3A+a%25:|9:6 10:-1|11..13");
        assertThat(RowCodec.encodeFields(List.of("ä", ""))).containsExactly(0, 0, 0, 2, 0xc3, 0xa4, 0, 0, 0, 0);
    }
}
