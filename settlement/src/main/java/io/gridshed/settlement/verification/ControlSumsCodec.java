package io.gridshed.settlement.verification;

import com.google.common.primitives.Longs;
import io.gridshed.proto.results.ArmSumsMessage;
import io.gridshed.proto.results.ControlSumsList;
import io.gridshed.proto.results.ControlSumsMessage;
import io.gridshed.proto.results.ExposureSumsMessage;
import java.util.List;

/** The form in which voters exchange {@link ControlSums}. */
public final class ControlSumsCodec {
    private ControlSumsCodec() {}

    public static ControlSumsList encodeSums(List<ControlSums> sumsByStratum) {
        ControlSumsList.Builder list = ControlSumsList.newBuilder();
        for (ControlSums sums : sumsByStratum) {
            ControlSumsMessage.Builder message = list.addSumsBuilder()
                    .setKey(sums.key().toProto())
                    .setReportingCount(sums.reportingCount())
                    .addAllReadingSums(Longs.asList(sums.readingSums()))
                    .addAllProfileSums(Longs.asList(sums.profileSums()));
            ArmSums arms = sums.requireArms();
            message.getArmsBuilder()
                    .setDeviceType(arms.deviceType())
                    .addAllControlCounts(Longs.asList(arms.controlCounts()))
                    .addAllTreatedCounts(Longs.asList(arms.treatedCounts()))
                    .addAllTreatedProfileSums(Longs.asList(arms.treatedProfileSums()))
                    .addAllNegativeProfileCounts(Longs.asList(arms.negativeProfileCounts()))
                    .addAllSquaredProfileSums(Longs.asList(arms.squaredProfileSums()));
            ExposureSums exposures = sums.exposures();
            if (exposures != null) {
                message.getExposuresBuilder()
                        .addAllProductSums(Longs.asList(exposures.productSums()))
                        .addAllReadingSums(Longs.asList(exposures.readingSums()))
                        .addAllProfileSums(Longs.asList(exposures.profileSums()))
                        .addAllSecondSums(Longs.asList(exposures.secondSums()));
            }
        }
        return list.build();
    }

    public static List<ControlSums> decodeSums(ControlSumsList list) {
        return list.getSumsList().stream().map(ControlSumsCodec::decodeStratum).toList();
    }

    private static ControlSums decodeStratum(ControlSumsMessage message) {
        ArmSumsMessage arms = message.getArms();
        ExposureSumsMessage exposures = message.getExposures();
        return new ControlSums(
                StratumKey.fromProto(message.getKey()),
                message.getReportingCount(),
                Longs.toArray(message.getReadingSumsList()),
                Longs.toArray(message.getProfileSumsList()),
                new ArmSums(
                        arms.getDeviceType(),
                        Longs.toArray(arms.getControlCountsList()),
                        Longs.toArray(arms.getTreatedCountsList()),
                        Longs.toArray(arms.getTreatedProfileSumsList()),
                        Longs.toArray(arms.getNegativeProfileCountsList()),
                        Longs.toArray(arms.getSquaredProfileSumsList())),
                message.hasExposures()
                        ? new ExposureSums(
                                Longs.toArray(exposures.getProductSumsList()),
                                Longs.toArray(exposures.getReadingSumsList()),
                                Longs.toArray(exposures.getProfileSumsList()),
                                Longs.toArray(exposures.getSecondSumsList()))
                        : null);
    }
}
